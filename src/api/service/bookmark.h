// A bookmark names an entry of the published ledger. A client sends back the latest that it has
// been given, and a leader whose ledger lacks that entry refuses to answer.
#pragma once

#include <string>

#include "api/service/call.h"

namespace quorra::api {

// The query parameters that carry the client's bookmark, and the published index that a standby
// knows of when it passes a request on.
constexpr char kBookmarkParameter[] = "bookmark";
constexpr char kStandbysParameter[] = "standby_index";

// The index and the hash, in 16 hexadecimal digits each, so that a later one sorts later.
std::string bookmark_of(const protocol::Head& head);

// Throws a 503 if the leader's published ledger lacks an entry that the call has seen.
void check_not_behind(const Call& call, const coordinator::Coordinator& leader);

}  // namespace quorra::api
