#pragma once

#include "study/formula.h"

namespace quorra::study {

// Reads arithmetic such as "depth * (speed + 0.5)", whose language docs/guide/fields.md gives.
// Throws UserError, with a message that can follow the name of whatever holds the text.
Formula parse_expression(const std::string& text);

}  // namespace quorra::study
