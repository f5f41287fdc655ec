#include "rank/inherited_pins.h"

#include <algorithm>

namespace quorra::rank {

void InheritedPins::inherit(Time now) {
  Time until = now;
  for (size_t place = 0; place < last_.pins.size(); ++place) {
    const Duration lasting = std::chrono::seconds(last_.lasting_pins.seconds);
    until = now + (place < last_.lasting_pins.count ? lasting : wire::kBriefPin);
    pins_.push_back({last_.pins[place], until});
  }
  std::ranges::stable_sort(pins_, std::greater(), &Pin::until);
  if (last_.further_pins.first > last_.further_pins.last) return;
  further_.include(last_.further_pins);
  further_until_ = std::max({further_until_, until, now + wire::kBriefPin});
}

void InheritedPins::add_to(wire::Directive& directive, Time now) {
  if (directive.term != last_.term) inherit(now);
  last_ = {.term = directive.term,
           .pins = directive.pins,
           .further_pins = directive.further_pins,
           .lasting_pins = directive.lasting_pins};

  std::erase_if(pins_, [&](const Pin& pin) { return pin.until < now; });
  if (further_until_ < now) further_ = {};
  directive.further_pins.include(further_);
  std::vector<Epoch>& pins = directive.pins;
  auto lasting = std::min<ptrdiff_t>(directive.lasting_pins.count, std::ssize(pins));
  for (const Pin& pin : pins_) {
    const auto listed = std::ranges::find(pins, pin.epoch);
    if (pin.until <= now + wire::kBriefPin) {
      if (listed == pins.end()) pins.push_back(pin.epoch);
    } else if (listed - pins.begin() >= lasting) {
      if (listed != pins.end()) pins.erase(listed);
      pins.insert(pins.begin() + lasting++, pin.epoch);
    }
  }
}

}  // namespace quorra::rank
