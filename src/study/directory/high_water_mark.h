#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "platform/env/high_water_mark.h"
#include "study/directory/directory.h"

namespace quorra::study {

// The high-water mark, as files in the study's directory. Each coordinator raises only its own, and
// the highest counts, so no lock is needed. Thread-safe.
class FileHighWaterMark : public HighWaterMark {
 public:
  FileHighWaterMark(const StudyDirectory& directory, const std::string& coordinator);
  // Records that a study was created here, so that it may be founded.
  static void begin(const std::filesystem::path& study_path);

  // For a restore. Afterwards the mark says no more than that the study has been founded.
  static void lower(const StudyDirectory& directory);

  // The file that stands in for this one, and the reverse.
  static std::string twin_of(const std::string& name);

  // A directory that goes back, or is copied, takes its mark along. So there is a note of it
  // elsewhere (notes.h), under a name that the folder keeps for as long as its timeline lasts.
  // These three do without whatever they cannot read or write.
  static void give_a_name(const StudyDirectory& directory);
  // `published` is any entry that is known to be so.
  static void copy_to_notes(const StudyDirectory& directory, uint64_t published);
  // From now on, this reads as no lower than that note does now. Call it before any other use.
  FileHighWaterMark& heed_notes();

  std::optional<uint64_t> read() override;
  Terms terms() override;
  void raise_to(uint64_t index, Terms terms) override;
  std::set<std::string> founders() override;
  void add_founders(const std::set<std::string>& ranks) override;

 private:
  StudyDirectory directory_;
  std::filesystem::path file_;
  std::vector<std::string> noted_;
  bool has_raised_ = false;  // so `created` has been removed
  std::mutex raising_;
};

}  // namespace quorra::study
