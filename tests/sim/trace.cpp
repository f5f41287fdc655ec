#include "sim/trace.h"

#include <cxxabi.h>
#include <spdlog/spdlog.h>

#include "protocol/wire/messages.h"
#include "simulated/node.h"

namespace quorra::simulated {
namespace {

template <class T>
std::string type_name() {
  const std::unique_ptr<char, decltype(&free)> name(
      abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), free);
  return std::string(std::strrchr(name.get(), ':') + 1);
}

struct Printer {
  std::string text;

  // Random ids are cut to their last digits.
  void print(Scalar auto value) {
    const auto number = static_cast<uint64_t>(value);
    text += number >> 32 ? fmt::format("#{:04x} ", number & 0xffff) : fmt::format("{} ", number);
  }
  void print(const SharedText& text) { print(text.view().size()); }
  void print(const std::string& value) { text += "'" + value + "' "; }
  void print(const Bytes& bytes) { text += fmt::format("<{} bytes> ", bytes.size()); }
  void print(const wire::RankStats&) {}
  void print(const protocol::NodeCard& card) { print(card.address); }
  void print(const Tied auto& value) {
    enclose("()", [&] { value.with_fields([&](auto&... each) { (print(each), ...); }); });
  }
  template <class T>
  void print(const std::vector<T>& items) {
    enclose("[]", [&] {
      for (const T& item : items) print(item);
    });
  }
  template <class T>
  void print(const std::optional<T>& value) {
    value ? print(*value) : void(text += "- ");
  }
  template <class... T>
  void print(const std::variant<T...>& value) {
    std::visit(
        [&]<class Chosen>(const Chosen& chosen) {
          text += type_name<Chosen>();
          print(chosen);
        },
        value);
  }
  void enclose(std::string_view brackets, const auto& contents) {
    text += brackets.front();
    contents();
    if (text.back() == ' ') text.pop_back();
    text += {brackets.back(), ' '};
  }
};

}  // namespace

void trace_messages(Fabric& fabric) {
  fabric.on_send = [next = fabric.on_send](const Node& from, const std::string& to, ByteView head,
                                           const Buffer& payload) {
    Printer printer;
    printer.print(decode<wire::Message>(head));
    spdlog::info("{:.4f} {} > {} {}", seconds(from.world().elapsed()), from.address(), to,
                 printer.text);
    next(from, to, head, payload);
  };
}

}  // namespace quorra::simulated
