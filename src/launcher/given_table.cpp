#include "launcher/given_table.h"

#include <fmt/core.h>

#include "platform/os/files.h"
#include "study/config/weight_keys.h"
#include "study/sampling/saved_table.h"

namespace quorra::launcher {

void GivenTable::read() {
  const std::string file = study_.design.file, bytes = read_file(file).value_or("");
  if (std::exchange(bytes_, bytes) == bytes) return;
  try {
    const std::string plain = study::plain_csv(bytes, file, study_.design.text_columns);
    is_plain_ = plain == bytes;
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

std::string GivenTable::bytes_for(RunId run, bool original) {
  if (original || !has_row(run)) read();
  if (has_row(run)) return bytes_;
  if (!original && is_plain_) return study::design_table_in(study_.table_text);
  throw UserError(fmt::format(
      "{} no longer has the row that the study recorded for this run, and its solver may look "
      "there.\n  Undo the change, and give the same command again",
      study_.design.file.string()));
}

}  // namespace quorra::launcher
