// For the Python package, which cannot speak to ranks itself.

#include "api/reader/map_reader.h"
#include "cli/command.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

int read_map(const std::string& path, const std::string& target) try {
  const study::StudyDirectory directory(path);
  const api::StudyInfo study_info(study::read_study(directory), directory.layout(), directory);
  const Buffer answer = api::MapReader(directory, study_info).get(target);
  const bool written = std::fwrite(answer.data(), 1, answer.size(), stdout) == answer.size();
  return written && std::fflush(stdout) == 0 ? 0 : Command::kIncomplete;
} catch (const api::ApiError& error) {
  throw UserError(error.what());
}

const Command kRead("read", "", [](CLI::App& app) -> Command::Action {
  const auto directory = add_directory_option(app);
  const auto target = std::make_shared<std::string>();
  app.add_option("target", *target, "Like /v1/maps/depth?epoch=7&steps=3")->required();
  return [=] { return read_map(*directory, *target); };
});

}  // namespace
}  // namespace quorra::cli
