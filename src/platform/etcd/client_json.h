// The JSON of etcd's gateway: bytes are in base64, 64-bit numbers are quoted, and a field that is
// false, zero or empty is left out. Every reader throws CorruptData if a reply has another shape.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "platform/env/meta_store.h"

namespace quorra::inline platform {

using Json = nlohmann::json;

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // empty if it was added and has not yet started
  std::string peer_url;
};

Json parse_reply(std::string_view body);
// Null if it is absent.
const Json& field(const Json& object, const char* name);
uint64_t number_field(const Json& object, const char* name);
std::string text_field(const Json& object, const char* name);

// `prefix` is put before every key, and taken off again.
Json put_request(const MetaStore::Put& put, const std::string& prefix);
MetaStore::Result put_result(const Json& reply);
Json transaction_request(const MetaStore::Transaction& transaction, const std::string& prefix);
MetaStore::Result transaction_result(const Json& reply, const std::string& prefix);
MetaStore::Lease lease_in(const Json& reply);
bool was_renewed(const Json& reply);
std::vector<EtcdMember> members_in(const Json& reply);

}  // namespace quorra::inline platform
