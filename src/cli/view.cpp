#include <fmt/core.h>

#include <thread>

#include "api/export/archive/viewer.h"
#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/report/status.h"
#include "cli/start/started_study.h"

namespace quorra::cli {
namespace {

int view(const study::StudyDirectory& directory) {
  const auto servers = start_if_stopped(directory);
  fmt::print("{} is at {}\n", directory.identity().name, StatusReader(directory).page(true));
  if (!servers) return 0;
  fmt::print("Its servers run, and launch nothing, until you press Ctrl-C.\n");
  std::fflush(stdout);
  for (const auto& stop_requested = cluster::catch_stop_signals(); !stop_requested;) {
    servers->roster().refresh();
    const cluster::ServerMode mode = servers->roster().mode();
    const bool is_taken_over = !mode.reading && mode.kind != cluster::ServerMode::Kind::kDown;
    if (is_taken_over || reader_should_give_way(servers->roster())) {
      fmt::print("The study is being resumed. Give this command again for its new page.\n");
      break;
    }
    servers->supervisors().keep();
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return 0;
}

int view_archive(const std::filesystem::path& file) {
  const api::ArchiveViewer viewer(file);
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  fmt::print("{} is at {}\nIt is served until you press Ctrl-C.\n", viewer.study_name(),
             viewer.link());
  std::fflush(stdout);
  while (!stop_requested) std::this_thread::sleep_for(std::chrono::milliseconds(200));
  return 0;
}

Command::Action define_view(CLI::App& app) {
  const auto directory = add_directory_option(app);
  app.get_option("--dir")->required(false);
  const auto archive = std::make_shared<std::filesystem::path>();
  app.add_option("archive", *archive, "A maps.nc to show, in place of a study");
  return [=] {
    if (!archive->empty()) return view_archive(*archive);
    if (directory->empty()) throw UserError("--dir is required.\n  Or give a maps.nc.");
    return view(open_original(*directory));
  };
}

const Command kView("view", "Serve the web page of a running or finished study, or of a maps.nc",
                    define_view);

}  // namespace
}  // namespace quorra::cli
