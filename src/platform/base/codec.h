// The one binary encoding, for messages and files (docs/internals/formats.md). Numbers are
// little-endian and of fixed width; strings and vectors have a 32-bit length; an optional or
// variant has a one-byte tag; a struct is the members that it names in QUORRA_FIELDS, in order.
#pragma once

#include <bit>
#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"

// These are templates, so that a file which only includes a struct compiles nothing for them
// (journal/build-time.md). A struct inside a function therefore cannot have them.
#define QUORRA_FIELDS(...)                         \
  void with_fields(auto use) { use(__VA_ARGS__); } \
  void with_fields(auto use) const { use(__VA_ARGS__); }

namespace quorra::inline platform {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
struct IgnoreFields {
  void operator()(const auto&...) const {}
};
template <class T>
concept Tied = requires(T value) {
  value.with_fields(IgnoreFields{});
};

// A string that is cheap to copy, and is encoded like any other.
class SharedText {
 public:
  SharedText() = default;
  explicit SharedText(std::string text)
      : text_(std::make_shared<const std::string>(std::move(text))) {}
  std::string_view view() const { return text_ ? *text_ : std::string_view(); }

 private:
  std::shared_ptr<const std::string> text_;
};

class Encoder {
 public:
  explicit Encoder(Bytes& out) : out_(out) {}

  void put(Scalar auto value) { put_raw(&value, sizeof value); }
  void put(const Tied auto& value) {
    value.with_fields([&](const auto&... members) { (put(members), ...); });
  }
  void put(const std::string& text) { put_text(text); }
  void put(const SharedText& text) { put_text(text.view()); }
  template <class T>
  void put(const std::vector<T>& items) {
    put(static_cast<uint32_t>(items.size()));
    if constexpr (Scalar<T>) {
      put_raw(items.data(), items.size() * sizeof(T));
    } else {
      for (const T& item : items) put(item);
    }
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    put(static_cast<uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { put(alternative); }, value);
  }

 private:
  void put_text(std::string_view text) {
    put(static_cast<uint32_t>(text.size()));
    put_raw(text.data(), text.size());
  }
  void put_raw(const void* data, size_t size) {
    const size_t end = out_.size();
    out_.resize(end + size);
    if (size > 0) std::memcpy(out_.data() + end, data, size);
  }

  Bytes& out_;
};

// Throws CorruptData on input that is cut short. Memory use is proportional to the input's size.
// Enumerations are not range-checked: their users must expect any value.
class Decoder {
 public:
  explicit Decoder(ByteView in) : in_(in) {}
  ByteView rest() const { return in_; }

  void get(bool& value) { value = take(1)[0] != std::byte{0}; }
  void get(Scalar auto& value) { std::memcpy(&value, take(sizeof value).data(), sizeof value); }
  void get(Tied auto& value) {
    value.with_fields([&](auto&... members) { (get(members), ...); });
  }
  void get(std::string& text) { text = text_of(take(next<uint32_t>())); }
  void get(SharedText& text) { text = SharedText(next<std::string>()); }
  template <class T>
  void get(std::vector<T>& items) {
    const size_t count = next<uint32_t>();
    items.clear();
    if constexpr (Scalar<T>) {
      const ByteView raw = take(count * sizeof(T));
      items.resize(count);
      if (count > 0) std::memcpy(items.data(), raw.data(), raw.size());
    } else {
      while (items.size() < count) get(items.emplace_back());
    }
  }
  template <class T>
  void get(std::optional<T>& value) {
    value.reset();
    if (next<bool>()) value = next<T>();
  }
  template <class... T>
  void get(std::variant<T...>& value) {
    const size_t tag = next<uint8_t>();
    size_t index = 0;
    const bool known = ((index++ == tag && (get(value.template emplace<T>()), true)) || ...);
    if (!known) throw CorruptData("unknown tag");
  }

  template <class T>
  T next() {
    T value{};
    get(value);
    return value;
  }

 private:
  ByteView take(size_t size) {
    if (size > in_.size()) throw CorruptData("data is cut short");
    const ByteView taken = in_.first(size);
    in_ = in_.subspan(size);
    return taken;
  }

  ByteView in_;
};

template <class T>
Bytes encode(const T& value) {
  Bytes bytes;
  Encoder(bytes).put(value);
  return bytes;
}

// Throws CorruptData unless `bytes` are exactly one T.
template <class T>
T decode(ByteView bytes) {
  Decoder decoder(bytes);
  T value = decoder.next<T>();
  if (!decoder.rest().empty()) throw CorruptData("data has trailing bytes");
  return value;
}

}  // namespace quorra::inline platform
