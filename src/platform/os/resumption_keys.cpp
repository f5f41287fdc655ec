#include "platform/os/resumption_keys.h"

#include <algorithm>
#include <cstring>

#include "platform/base/errors.h"

namespace quorra::inline platform {
namespace {

// It has no time of day, since the two ends' clocks need not agree.
struct Told {
  ResumptionKeys::Key key;
  std::chrono::duration<int64_t, std::nano> left;
};
static_assert(sizeof(Told) == 48, "Keys are sent as they lie in memory.");

}  // namespace

Time ResumptionKeys::renew() {
  const Time now = clock_();
  for (Held& key : keys_) {
    for (; key.until <= now; key.until += kLifetime) {
      std::memcpy(&key.name, keyed_digest(key.secret, bytes_of("name")).data(), sizeof key.name);
      key.secret = keyed_digest(key.secret, bytes_of("next"));
    }
  }
  return now;
}

std::optional<ResumptionKeys::Key> ResumptionKeys::preferred() {
  renew();
  return keys_.empty() ? std::nullopt : std::optional<Key>(keys_.front());
}

std::optional<ResumptionKeys::Key> ResumptionKeys::find(Name name) {
  renew();
  const auto found = std::ranges::find(keys_, name, &Key::name);
  return found == keys_.end() ? std::nullopt : std::optional<Key>(*found);
}

void ResumptionKeys::make_one_if_empty() {
  if (!keys_.empty()) return;
  Key key;
  fill_random(std::as_writable_bytes(std::span(&key, 1)));
  keys_.push_back({key, clock_() + kLifetime});
}

Bytes ResumptionKeys::told() {
  const Time now = renew();
  std::vector<Told> all(keys_.size());
  std::ranges::transform(keys_, all.begin(), [&](const Held& key) {
    return Told{key, key.until - now};
  });
  const ByteView bytes = std::as_bytes(std::span(all));
  return {bytes.begin(), bytes.end()};
}

void ResumptionKeys::learn(ByteView told, bool from_listener) {
  if (told.size() % sizeof(Told) != 0) throw CorruptData("malformed resumption keys");
  std::vector<Told> theirs(told.size() / sizeof(Told));
  std::ranges::copy(told, std::as_writable_bytes(std::span(theirs)).begin());
  const Time now = renew();
  std::vector<Held> all = std::exchange(keys_, {});
  auto place = from_listener ? all.begin() : all.end();
  for (const auto& [key, left] : theirs)
    place = all.insert(place, {key, now + std::clamp<Duration>(left, 0s, kLifetime)}) + 1;
  for (const Held& key : all) {
    // The earlier time holds, or each telling would add its own delay to a key's life.
    if (const auto same = std::ranges::find(keys_, key.name, &Key::name); same != keys_.end()) {
      same->until = std::min(same->until, key.until);
    } else if (keys_.size() < kMost) {
      keys_.push_back(key);
    }
  }
}

}  // namespace quorra::inline platform
