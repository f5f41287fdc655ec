#include "platform/os/resumption_keys.h"

#include <algorithm>

#include "platform/base/errors.h"

namespace quorra::inline platform {

static_assert(sizeof(ResumptionKeys::Key) == 40, "Keys are sent as they lie in memory.");

std::optional<ResumptionKeys::Key> ResumptionKeys::preferred() const {
  return keys_.empty() ? std::nullopt : std::optional(keys_.front());
}

std::optional<ResumptionKeys::Key> ResumptionKeys::find(Name name) const {
  const auto found = std::ranges::find(keys_, name, &Key::name);
  return found == keys_.end() ? std::nullopt : std::optional(*found);
}

void ResumptionKeys::make_one_if_empty() {
  if (keys_.empty()) fill_random(std::as_writable_bytes(std::span(&keys_.emplace_back(), 1)));
}

Bytes ResumptionKeys::told() const {
  const ByteView bytes = std::as_bytes(std::span(keys_));
  return {bytes.begin(), bytes.end()};
}

void ResumptionKeys::learn(ByteView told, bool from_listener) {
  if (told.size() % sizeof(Key) != 0) throw CorruptData("malformed resumption keys");
  std::vector<Key> others(told.size() / sizeof(Key));
  std::ranges::copy(told, std::as_writable_bytes(std::span(others)).begin());
  if (from_listener) keys_.swap(others);
  keys_.resize(std::min(keys_.size(), kMost));
  for (const Key& key : others) {
    if (keys_.size() < kMost && !find(key.name)) keys_.push_back(key);
  }
}

}  // namespace quorra::inline platform
