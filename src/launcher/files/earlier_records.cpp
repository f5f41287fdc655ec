#include "launcher/files/earlier_records.h"

#include <algorithm>

#include "launcher/files/result_lists.h"
#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

struct EarlierCode {
  struct File {
    std::string path;
    uint64_t digest = 0;
    std::string package;  // empty for a module
    QUORRA_FIELDS(path, digest, package)
  };
  int64_t since_ns = 0;
  bool is_learning = true;
  std::vector<File> files;
  std::vector<std::string> packages;  // an unsure one is there twice, once with "/."
  std::vector<std::string> outputs;
  QUORRA_FIELDS(since_ns, is_learning, files, packages, outputs)
};

EarlierCode earlier_code(const std::filesystem::path& file) try {
  return decode<EarlierCode>(bytes_of(try_read_file(file).value_or("")));
} catch (const CorruptData&) {
  return {};
}

}  // namespace

int64_t take_earlier_records(const std::filesystem::path& study_dir, InputRecord& record) {
  using enum InputRecord::Kind;
  const std::filesystem::path folder = study_dir / study::Entry::kLauncher;
  Logs logs;
  for (const std::filesystem::path& log : list_folder(folder / "first-versions")) {
    for (const std::string& line : logs.news_in(log, study::Trust(study_dir))) {
      record.add(kCopy, (record.home() / line.substr(line.find(' ') + 1)).lexically_normal(),
                 std::max(1ULL, std::strtoull(line.c_str(), nullptr, 10)), true);
    }
  }
  const EarlierCode code = earlier_code(folder / "code");
  const auto is_unsure = [&](const std::string& package) {
    return std::ranges::count(code.packages, package + "/.") > 0;
  };
  for (const auto& [path, digest, package] : code.files)
    record.add(package.empty() ? kModule : is_unsure(package) ? kNearby : kInput, path, digest);
  for (const std::string& package : code.packages) {
    if (package.ends_with("/.")) continue;
    record.add(kPlace, package,
               is_unsure(package) ? InputRecord::kUnsure : InputRecord::kUsedInPlace);
  }
  for (const std::string& kind : code.outputs) record.add(kResults, kind, 1);
  record.add(kFact, InputRecord::kFirstJob, !code.is_learning);
  record.add(kFact, InputRecord::kBeginning, code.since_ns);
  if (code.since_ns != 0) return code.since_ns;
  const auto secret = study::FileState::of(study_dir / study::Entry::kSecret);
  return secret ? secret->written_ns : INT64_MAX;
}

}  // namespace quorra::launcher
