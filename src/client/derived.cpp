#include "client/derived.h"

#include "client/convert.h"

namespace quorra::client {
namespace {

using Kind = study::Derivation::Kind;

double before_any_step(const study::Field& field) {
  if (field.never) return field.never->stored;
  if (field.derived->is_time()) return 0;
  return field.derived->kind == Kind::kPeak ? -INFINITY : INFINITY;
}

// A step stands for half of the time to each of its neighbours.
double duration_of(std::span<const double> times, size_t step, const study::DecimalScale& scale) {
  const double next = times[std::min(step + 1, times.size() - 1)];
  return (scale.count(next) - scale.count(times[step == 0 ? 0 : step - 1])) / 2;
}

study::DecimalScale scale_of(std::span<const double> times) {
  const DefaultArithmetic arithmetic;
  return study::DecimalScale(times);
}

}  // namespace

Derived::Derived(const study::Layout& layout, uint32_t field, size_t count)
    : field_(field),
      how_(layout.fields[field].derived.value()),
      times_(layout.sources[how_.source].times),
      scale_(scale_of(times_)),
      result_(count, before_any_step(layout.fields[field])) {
  if (how_.kind == Kind::kTimeOfPeak) peak_.assign(count, how_.above.value_or(-INFINITY));
}

template <class Value>
void Derived::add(uint32_t step, const Value* values) {
  const DefaultArithmetic arithmetic;
  const auto update = [values, result = result_.data(), count = result_.size()](auto rule) {
    for (size_t i = 0; i < count; ++i) result[i] = rule(result[i], values[i]);
  };
  const double above = how_.above.value_or(0);
  const double now = how_.is_time() ? times_[step] : 0;
  switch (how_.kind) {
    case Kind::kPeak:
      return update([](double peak, double value) { return value > peak ? value : peak; });
    case Kind::kLowest:
      return update([](double low, double value) { return value < low ? value : low; });
    case Kind::kArrivalTime:
      return update(
          [=](double time, double value) { return std::min(time, value > above ? now : time); });
    case Kind::kTimeAbove:
      update([above, duration = duration_of(times_, step, scale_)](double sum, double value) {
        return sum + (value > above ? duration : 0);
      });
      if (step + 1 == times_.size())
        update([this](double sum, double) { return scale_.number(sum); });
      return;
    case Kind::kTimeOfPeak:
      for (size_t i = 0; i < result_.size(); ++i) {
        const double value = values[i], peak = peak_[i], time = result_[i];
        result_[i] = value > peak ? now : time;
        peak_[i] = value > peak ? value : peak;
      }
  }
}

template void Derived::add(uint32_t, const float*);
template void Derived::add(uint32_t, const double*);

// A solver's floats hold the fill value rounded, and may have been widened since.
template <class Value>
void fill_missing(const study::Source& source, std::span<const Value> values,
                  std::vector<double>& filled) {
  const DefaultArithmetic arithmetic;
  const double missing = source.missing.value();
  const double fill = source.fill_value.value_or(NAN);
  const double rounded = fits<float>(fill) ? static_cast<float>(fill) : fill;
  filled.resize(values.size());
  std::ranges::transform(values, filled.begin(), [=](double value) {
    return std::isnan(value) || value == fill || value == rounded ? missing : value;
  });
}

template void fill_missing(const study::Source&, std::span<const float>, std::vector<double>&);
template void fill_missing(const study::Source&, std::span<const double>, std::vector<double>&);

}  // namespace quorra::client
