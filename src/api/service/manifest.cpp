#include "api/service/manifest.h"

#include <fmt/core.h>
#include <zlib.h>

#include <charconv>

namespace quorra::api {
namespace {

constexpr size_t kRunsBetweenDigests = 1024;
constexpr size_t kLongestId = std::numeric_limits<RunId>::digits10 + 1;

uint32_t extend_digest(uint32_t digest, std::span<const RunId> runs) {
  static_assert(sizeof(RunId) == 4 && std::endian::native == std::endian::little);
  if (runs.empty()) return digest;  // to zlib, a null pointer means "start again"
  return crc32_z(digest, reinterpret_cast<const Bytef*>(runs.data()), runs.size_bytes());
}

}  // namespace

Manifest::Manifest(const std::vector<RunId>& runs) : Manifest(Manifests().of(runs)) {}

Manifest Manifests::of(std::span<const RunId> runs) {
  const size_t common = std::min(runs.size(), longest_->size());
  QUORRA_CHECK(common == 0 || runs[common - 1] == (*longest_)[common - 1]);
  if (runs.size() > longest_->capacity()) {
    longest_ = std::make_shared<std::vector<RunId>>();
    longest_->reserve(2 * runs.size());
  }
  while (longest_->size() < runs.size()) longest_->push_back(runs[longest_->size()]);
  const size_t whole = runs.size() / kRunsBetweenDigests;
  while (digests_.size() <= whole) {
    const size_t first = (digests_.size() - 1) * kRunsBetweenDigests;
    digests_.push_back(extend_digest(digests_.back(), runs.subspan(first, kRunsBetweenDigests)));
  }
  return {longest_, runs.size(),
          extend_digest(digests_[whole], runs.subspan(whole * kRunsBetweenDigests))};
}

bool wants_whole_manifest(const Call& call) {
  // At 100,000 runs, manifest=digest made one cell's answer 256 bytes for 590 kB. Off because
  // scripts read the list from each answer. Turn it on if you ask often, and get the list from
  // /v1/manifest. See journal/naming-manifests.md.
  if (call.text("manifest") == "digest") return false;
  const bool wanted = call.flag("manifest", true);
  if (wanted || call.text("epoch")) return wanted;
  throw http::Error(400,
                    "an answer comes with its manifest, unless you name its epoch, or ask for "
                    "manifest=digest.");
}

std::string text_with_runs(const Json& object, std::string_view name, std::span<const RunId> runs) {
  QUORRA_CHECK(object.is_object() && !object.empty());
  std::string text = http::json_text(object);
  text.back() = ',';
  text += fmt::format("\"{}\":[", name);
  const size_t start = text.size();
  text.resize(start + runs.size() * (kLongestId + 1));
  char* next = text.data() + start;
  for (const RunId run : runs) {
    next = std::to_chars(next, next + kLongestId, run).ptr;
    *next++ = ',';
  }
  text.resize(next - text.data() - !runs.empty());
  text += "]}";
  return text;
}

}  // namespace quorra::api
