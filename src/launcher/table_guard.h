// Notes which columns of design.table a launcher's attempts cannot read, since only those may be
// edited as weights. See study/config/withheld_columns.h.
#pragma once

#include "launcher/mirror.h"
#include "launcher/scheduler.h"
#include "study/study.h"

namespace quorra::launcher {

// Its calls throw as those of Mirror do.
class TableGuard {
 public:
  // `study` must outlive it.
  TableGuard(const study::Study& study, std::filesystem::path study_dir);

  // The table, which as a mere neighbour is to be a dead end. Empty if it has no such columns.
  const std::filesystem::path& withheld_file() const { return table_; }
  // Before a work directory is made.
  void begin();
  // Before its job starts, and before Mirror::uncopied(), since it lists the attempt's folders.
  void examine(const Mirror& mirror, const JobSpec& spec);

 private:
  bool shows_the_way(std::string_view text) const;
  bool files_show_the_way(const Mirror& mirror, const JobSpec& spec) const;

  const study::Study& study_;
  std::filesystem::path study_dir_;
  std::filesystem::path table_;
  enum class Stage : uint8_t { kNew, kBegun, kWithheld, kGiven } stage_ = Stage::kNew;
};

}  // namespace quorra::launcher
