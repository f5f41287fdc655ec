// Hidden commands for `quorra import` and `quorra.Study`, which are written in Python.
#include <fmt/format.h>

#include "cli/command.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/files.h"
#include "study/directory/directory.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

// Those folders are not in study::kEntries, since any other study may have the user's own.
int take_folder(const std::filesystem::path& path, const std::string& name) {
  const study::HeldStudy held = study::take_directory(path);
  if (!study::StudyDirectory::holds_study(path)) study::StudyDirectory::check_vacant(path);
  const std::filesystem::path folder = path / name;
  const study::Trust trust(path);
  if (!make_folder(folder))
    throw UserError(fmt::format("cannot create {}: {}.", folder.string(), error_text()));
  trust.check_entry(folder, 1);
  trust.close_to_strangers(folder);
  return 0;
}

const Command kTakeFolder("take-folder", "", [](CLI::App& app) -> Command::Action {
  const auto name = std::make_shared<std::string>();
  app.add_option("name", *name)->required();
  return [name, path = add_directory_option(app)] { return take_folder(*path, *name); };
});

}  // namespace
}  // namespace quorra::cli
