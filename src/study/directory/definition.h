// The study's file and its table, as the study was last started with them. Every node and command
// takes the runs' parameters from this one checksummed file.
//
// `study.toml` and `design.csv` beside it are for people to read. Nothing believes them, because
// with `--dir .` they are the user's own files, and may be edited at any moment.
#pragma once

#include <filesystem>
#include <string>

#include "platform/base/codec.h"
#include "study/study.h"

namespace quorra::study {

struct Definition {
  std::string study;
  std::string table;  // empty if the study names none
  SourceTimes times;  // which follow from `study`; for solvers, whose library reads no TOML
  bool operator==(const Definition&) const = default;
  QUORRA_FIELDS(study, table, times)
};

// Differs if the text of the study file or of its table does.
std::string digest_of(const Study& study);

// Whether the directory has one that can be read, and is sound.
bool has_definition(const std::filesystem::path& study_path);

// Throws UserError if both it and its spare are missing or damaged.
Definition read_definition(const std::filesystem::path& study_path);

// Renews the copies for people too, unless the user has made or edited them. Throws UserError.
void store_definition(const std::filesystem::path& study_path, const Definition& definition);

}  // namespace quorra::study
