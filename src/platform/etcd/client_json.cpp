#include "platform/etcd/client_json.h"

#include <openssl/evp.h>

#include <charconv>

#include "platform/base/errors.h"
#include "platform/etcd/packed_value.h"
#include "platform/os/base64.h"

namespace quorra::inline platform {
namespace {

void expect(bool shape_is_right) {
  if (!shape_is_right) throw CorruptData("the reply is not what etcd sends");
}

unsigned char* raw(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string bytes_field(const Json& object, const char* name) {
  std::string text = text_field(object, name);
  std::string bytes(text.size(), '\0');
  const int padding = text.ends_with("==") + text.ends_with('=');
  const int size = EVP_DecodeBlock(raw(bytes), raw(text), text.size());
  expect(size >= padding);
  bytes.resize(size - padding);
  return bytes;
}

// Every key that begins with `prefix`, which has a byte below 0xff.
Json range_of(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  ++end.back();
  return {{"key", to_base64(prefix)}, {"range_end", to_base64(end)}};
}

Json comparison(const MetaStore::Expectation& expectation, const std::string& prefix) {
  const std::string key = to_base64(prefix + expectation.key);
  if (!expectation.value) return {{"key", key}, {"target", "VERSION"}, {"version", 0}};
  return {
      {"key", key}, {"target", "VALUE"}, {"value", to_base64(packed_value(*expectation.value))}};
}

}  // namespace

Json parse_reply(std::string_view body) {
  Json reply = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) throw CorruptData("the reply is not a JSON object");
  return reply;
}

const Json& field(const Json& object, const char* name) {
  static const Json kAbsent;
  const auto found = object.find(name);
  return found == object.end() ? kAbsent : *found;
}

std::string text_field(const Json& object, const char* name) {
  const Json& value = field(object, name);
  expect(value.is_null() || value.is_string());
  return value.is_null() ? "" : value.get<std::string>();
}

uint64_t number_field(const Json& object, const char* name) {
  const std::string text = text_field(object, name);
  uint64_t number = 0;
  expect(text.empty() ||
         std::from_chars(text.data(), text.data() + text.size(), number).ec == std::errc());
  return number;
}

Json put_request(const MetaStore::Put& put, const std::string& prefix) {
  return {{"key", to_base64(prefix + put.key)},
          {"value", to_base64(packed_value(put.value))},
          {"lease", std::to_string(put.lease)}};
}

MetaStore::Result put_result(const Json& reply) {
  expect(field(reply, "header").is_object());
  return {.succeeded = true};
}

Json transaction_request(const MetaStore::Transaction& transaction, const std::string& prefix) {
  Json compare = Json::array(), success = Json::array(), failure = Json::array();
  for (const auto& expectation : transaction.expect) {
    compare.push_back(comparison(expectation, prefix));
  }
  for (const std::string& erased : transaction.erase_prefixes) {
    success.push_back({{"request_delete_range", range_of(prefix + erased)}});
  }
  for (const MetaStore::Put& put : transaction.puts)
    success.push_back({{"request_put", put_request(put, prefix)}});
  for (const std::string& read : transaction.read_prefixes) {
    failure.push_back({{"request_range", range_of(prefix + read)}});
    success.push_back(failure.back());
  }
  // etcd answers bare comparisons from the member's own state, which may be stale.
  if (success.empty()) {
    success.push_back({{"request_range", {{"key", to_base64(prefix)}, {"count_only", true}}}});
  }
  return {{"compare", compare}, {"success", success}, {"failure", failure}};
}

MetaStore::Result transaction_result(const Json& reply, const std::string& prefix) {
  expect(field(reply, "header").is_object());
  MetaStore::Result result{.succeeded = field(reply, "succeeded") == true};
  for (const Json& response : field(reply, "responses")) {
    for (const Json& pair : field(field(response, "response_range"), "kvs")) {
      const std::string key = bytes_field(pair, "key");
      expect(key.starts_with(prefix));
      result.values[key.substr(prefix.size())] = unpacked_value(bytes_field(pair, "value"));
    }
  }
  return result;
}

MetaStore::Lease lease_in(const Json& reply) {
  const MetaStore::Lease lease = number_field(reply, "ID");
  expect(lease > 0);
  return lease;
}

bool was_renewed(const Json& reply) {
  const Json& result = field(reply, "result");
  expect(result.is_object());
  return number_field(result, "TTL") > 0;
}

std::vector<EtcdMember> members_in(const Json& reply) {
  std::vector<EtcdMember> members;
  for (const Json& member : field(reply, "members")) {
    const Json& urls = field(member, "peerURLs");
    expect(urls.is_array() && !urls.empty() && urls[0].is_string());
    members.push_back({number_field(member, "ID"), text_field(member, "name"), urls[0]});
  }
  return members;
}

}  // namespace quorra::inline platform
