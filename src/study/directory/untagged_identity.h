// The identity as formats 7 to 11 stored it. Nothing writes these formats any more.
#pragma once

#include "study/directory/directory.h"
#include "study/rules.h"

namespace quorra::study {

constexpr uint32_t kOldestFormat = 7;
// The releases that wrote formats up to this one would take today's ledger for a damaged one. Their
// files are all still read, so to migrate is only to write the identity again.
constexpr uint32_t kLastMigratedFormat = 9;
constexpr uint32_t kLastUntaggedFormat = 11;

// Each format added parts at the end, which are known by their position. Throws CorruptData.
inline Identity decode_untagged_identity(ByteView body) {
  Decoder decoder(body);
  auto identity = decoder.next<Identity>();
  if (!decoder.rest().empty()) decoder.get(identity.layout.bundling);
  if (!decoder.rest().empty()) decoder.get(identity.layout.scenarios);
  if (!decoder.rest().empty()) decoder.next<Rules>().add_to(identity.layout);
  if (!decoder.rest().empty()) decoder.get(identity.layout.gauge_points);
  if (!decoder.rest().empty()) decoder.get(identity.layout.dry_ends);
  return identity;
}

}  // namespace quorra::study
