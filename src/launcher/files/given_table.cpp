#include "launcher/files/given_table.h"

#include <fmt/core.h>

#include "platform/os/files.h"
#include "study/config/weight_keys.h"
#include "study/sampling/saved_table.h"

namespace quorra::launcher {

void GivenTable::read() {
  const std::string file = study_.design.file;
  // A small one is read each time, since two saves may have the same size and time.
  constexpr uint64_t kSmallestTrusted = 1 << 20;
  const auto state = study::FileState::of(file);
  if (state && state == state_ && state->size >= kSmallestTrusted) return;
  std::string now = read_file(file).value_or("");
  state_ = state;
  if (now == bytes_.view()) return;
  if (now == study_.table_text.view()) {
    bytes_ = study_.table_text;
    is_plain_ = true;
    table_ = study::parse_csv(bytes_.view(), file);
    return;
  }
  bytes_ = SharedText(std::move(now));
  try {
    const std::string plain = study::plain_csv(bytes_.view(), file, study_.design.text_columns);
    is_plain_ = plain == bytes_.view();
    table_ = study::parse_csv(plain, file);
  } catch (const UserError&) {  // so it has no run's row
    table_ = {};
  }
}

bool GivenTable::has_row(RunId run) const {
  const study::ParameterTable& recorded = study_.design.given;
  if (run >= table_.rows.size()) return false;
  const std::vector<std::string> weights = study::columns_of_weights_alone(study_);
  for (size_t column = 0; column < recorded.names.size(); ++column) {
    if (std::ranges::count(weights, recorded.names[column]) > 0) continue;
    const size_t now =
        std::ranges::find(table_.names, recorded.names[column]) - table_.names.begin();
    if (now == table_.names.size() || table_.rows[run][now] != recorded.rows[run][column])
      return false;
  }
  return true;
}

SharedText GivenTable::bytes_for(RunId run, bool original) {
  if (original || !has_row(run)) read();
  if (has_row(run)) return bytes_;
  if (!original && is_plain_) {
    if (recorded_.view().empty())
      recorded_ = SharedText(std::string(study_.table_text.of_design()));
    return recorded_;
  }
  throw UserError(fmt::format(
      "{} no longer has the row that the study recorded for this run, and its solver may look "
      "there.\n  Undo the change, and give the same command again",
      study_.design.file.string()));
}

}  // namespace quorra::launcher
