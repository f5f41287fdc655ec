// For the Python package, which cannot speak to ranks itself.

#include <sys/mman.h>

#include "api/reader/map_reader.h"
#include "cli/command.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

// Frees the memory as it goes, since the reader fills as much of its own.
bool hand_over(Buffer answer) {
  constexpr size_t kPiece = 8 << 20;
  for (size_t done = 0; done < answer.size(); done += kPiece) {
    const size_t size = std::min(kPiece, answer.size() - done);
    if (std::fwrite(answer.data() + done, 1, size, stdout) != size) return false;
    if (size == kPiece) ::madvise(answer.data() + done, size, MADV_DONTNEED);
  }
  return std::fflush(stdout) == 0;
}

int read_map(const std::string& path, const std::string& target) try {
  const study::StudyDirectory directory(path);
  const api::StudyInfo study_info(study::read_study(directory), directory.layout(), directory);
  return hand_over(api::MapReader(directory, study_info).get(target)) ? 0 : Command::kIncomplete;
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
