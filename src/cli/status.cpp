#include "report/status.h"

#include <fmt/format.h>

#include "cli/command.h"

namespace quorra {
namespace {

int show_status(const std::string& path, bool as_json) {
  const StudyDirectory directory(path);
  StatusReader reader(directory);
  reader.call_other_hosts();
  const nlohmann::json status = reader.read();
  if (as_json) {
    fmt::print("{}\n", status.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}", readable_status(status, reader.page()));
  }
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto as_json = std::make_shared<bool>();
  app.add_flag("--json", *as_json, "Print one JSON object");
  return [=] { return show_status(*path, *as_json); };
}

const Command kStatus("status", "Show the study's progress and the health of its nodes", define);

}  // namespace
}  // namespace quorra
