// Besides its fixed parts, a model lists files that are found as the study goes: see
// launcher/files/input_record.h. They are parts of its last version, and come first there.
//
// A UseModel that has only such parts adds those that are new. If it `is_same`, it replaces the
// others too, and a digest of zero removes one. Any other UseModel leaves them as they are.
#pragma once

#include <span>

#include "protocol/ledger/model.h"

namespace quorra::protocol {

constexpr char kFileMark = '\1';  // begins the name of such a part
constexpr size_t kLongestFileName = 16 << 10;

std::span<const ModelPart> recorded_files(const Model& model);
Model fixed_parts(const Model& model);

}  // namespace quorra::protocol
