// An edit is what a file has changed since it was last given. No I/O.
#pragma once

#include "study/directory/definition.h"

namespace quorra::study {

// Each key of a valid study file, by its dotted name, and then its tables.
std::vector<KeyDigest> key_digests(const Definition& file);
constexpr size_t kKeysOfTables = 2;

struct Merged {
  std::string study, table;
  std::vector<std::string> kept;       // keys that the file has as they were, and the study has not
  std::vector<std::string> conflicts;  // a sentence for each that both have changed; the file wins
};

// The `present` study, with whatever `file` has changed since it had the keys `before`.
Merged merge(const std::vector<KeyDigest>& before, const Definition& file,
             const Definition& present);

bool has_key(const Study& study, std::string_view dotted_name);

}  // namespace quorra::study
