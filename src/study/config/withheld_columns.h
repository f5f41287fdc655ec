// A solver that opens design.table for itself may take a column of weights for an input. So such a
// column may change only if every attempt was kept from it. See journal/weights.md.
#pragma once

#include "study/study.h"

namespace quorra::study {

// Those of design.table that the edit changes, moves or removes.
std::vector<std::string> edited_columns_of_weights(const Study& before, const Study& after);

// Throws UserError for such an edit. `why` says how a solver may have had the table.
[[noreturn]] void refuse_edit_of_column(const std::string& name, std::string_view why);

// A launcher calls it before it starts attempts that can read all but these columns. Every
// different list stays. Throws FileError.
void note_withheld_columns(const std::filesystem::path& study_dir,
                           const std::vector<std::string>& columns);
bool has_noted_withheld_columns(const std::filesystem::path& study_dir);

// For an edit that changes no parameter. Throws UserError unless this directory's notes allow it.
// Attempts that no launcher started are for the ledger to know of.
void check_columns_were_withheld(const Study& before, const Study& after,
                                 const std::filesystem::path& study_dir);

}  // namespace quorra::study
