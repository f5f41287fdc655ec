#include "launcher/files/input_files.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <regex>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBlock = 1 << 20;
constexpr uint64_t kMostBlocks = kMostDigested / kBlock;

bool is_named_as(const fs::path& path, std::initializer_list<const char*> patterns) {
  return std::ranges::any_of(patterns, [name = path.filename()](const char* pattern) {
    return ::fnmatch(pattern, name.c_str(), 0) == 0;
  });
}

std::string part_of(const fs::path& file, uint64_t start, size_t most) {
  // So that a time of access shows whether a run has read it. Only the owner may ask for that.
  Descriptor input(open_file(file.c_str(), O_RDONLY | O_NONBLOCK | O_NOATIME));
  if (!input && errno == EPERM) input = Descriptor(open_file(file.c_str(), O_RDONLY | O_NONBLOCK));
  if (!input && !is_no_path(errno)) throw FileError("read", file, errno);
  std::string bytes(input ? most : 0, '\0');
  for (size_t got = 0; got < bytes.size();) {
    const ssize_t more =
        ::pread(input.get(), &bytes[got], most - got, static_cast<off_t>(start + got));
    if (more < 0) throw FileError("read", file, errno);
    if (more == 0) bytes.resize(got);
    got += more;
  }
  return bytes;
}

}  // namespace

bool is_within(const fs::path& path, const fs::path& folder) {
  const std::string &inner = path.native(), &outer = folder.native();
  return inner.starts_with(outer) &&
         (inner.size() == outer.size() || outer.ends_with('/') || inner[outer.size()] == '/');
}

bool is_no_path(int error) { return shows_absence(error) || !may_pass(error); }

std::string start_of(const fs::path& file, size_t most) { return part_of(file, 0, most); }

uint64_t stamp_of(const fs::path& file) {
  struct statx status {};
  if (!look([&] {
        return ::statx(AT_FDCWD, reach(file).c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
                       &status) == 0;
      })) {
    if (may_pass(errno)) throw FileError("examine", file, errno);
    return 0;
  }
  const std::vector<uint64_t> facts = {status.stx_ino,
                                       status.stx_size,
                                       uint64_t(status.stx_mtime.tv_sec),
                                       status.stx_mtime.tv_nsec,
                                       uint64_t(status.stx_ctime.tv_sec),
                                       status.stx_ctime.tv_nsec};
  return checksum(encode(facts));
}

uint64_t sample_of(const fs::path& file, study::FileState state) {
  constexpr uint64_t kPiece = 64 << 10, kPieces = 64;
  uint64_t digest = state.size;
  for (uint64_t at = 0; at < state.size; at += std::max(kPiece, state.size / kPieces))
    digest = checksum(bytes_of(part_of(file, at, kPiece)), digest);
  return digest;
}

uint64_t digest_of(const fs::path& file, study::FileState state) {
  static std::mutex mutex;
  static std::map<std::string, std::pair<uint64_t, uint64_t>> known;
  const uint64_t stamp = stamp_of(file);
  if (const std::scoped_lock lock(mutex); known.contains(file) && known[file].first == stamp)
    return known[file].second;
  uint64_t digest = state.size;
  for (uint64_t at = 0; at < state.size; at += std::max(kBlock, state.size / kMostBlocks)) {
    const std::string block = part_of(file, at, std::min(kBlock, state.size - at));
    if (block.empty()) return 0;
    digest = checksum(bytes_of(block), digest);
  }
  if (const std::scoped_lock lock(mutex); state.size > kBlock) known[file] = {stamp, digest};
  return digest;
}

bool is_code(const fs::path& file, mode_t mode) {
  if (is_named_as(file, {"*.py", "*.pyc", "*.sh", "*.bash", "*.js", "*.[cm]js", "*.jl", "*.[Rm]",
                         "*.p[lm]", "*.rb", "*.so", "*.so.*"}))
    return true;
  const std::string start = mode & S_IXUSR ? start_of(file, 4) : "";
  return start.starts_with("#!") || start == "\177ELF";
}

bool is_prose(const fs::path& name) { return is_named_as(name, {"README*", "LICENSE*", ".git*"}); }

bool is_environment(const fs::path& folder) {
  return std::ranges::any_of(std::array{"pyvenv.cfg", "conda-meta"}, [&](const char* name) {
    if (look([&] { return ::access(reach(folder / name).c_str(), F_OK) == 0; })) return true;
    if (!is_no_path(errno)) throw FileError("examine", folder / name, errno);
    return false;
  });
}

bool is_litter(const fs::path& name) {
  return is_named_as(name, {"*~", "#*#", ".#*", ".*.sw?", ".~lock.*", ".nfs*", ".git*", ".svn",
                            ".hg", "log", ".DS_Store", "__pycache__", ".ipynb_checkpoints"});
}

bool is_log_of_a_job(const fs::path& name) {
  static const std::regex kOfPbs(R"(.*\.[oe]\d{5,}([-.]\d+)?)");
  return is_named_as(name, {"slurm-[0-9]*.out", "nohup.out"}) ||
         (is_named_as(name, {"*.[oe][0-9]*"}) &&
          std::regex_match(name.filename().native(), kOfPbs));
}

bool is_our_output(std::string_view text) {
  return text.substr(0, 4096).find("Watch it at ") != text.npos;
}

bool may_be_a_log(const fs::path& name, bool is_beside_study_file) {
  return is_named_as(name, {"*.log", "log.*"}) ||
         (is_beside_study_file && is_named_as(name, {"*.out", "*.err", "*.[oe][0-9]*"}));
}

bool is_document(const fs::path& name) {
  return is_prose(name) ||
         is_named_as(name, {"*.md", "*.ipynb", "*.pdf", "*.png", "*.jpg", "*.svg", "*.html",
                            "*.docx", "*.tex", "*.[oad]", "*.mod", "CMake*", "*.ninja*", "*.sbatch",
                            "*.slurm", "*.pbs"});
}

}  // namespace quorra::launcher
