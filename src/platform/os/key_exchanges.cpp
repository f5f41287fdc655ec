#include "platform/os/key_exchanges.h"

namespace quorra::inline platform {

size_t KeyExchange::Wire::read(std::span<const iovec> parts) {
  const size_t count = std::min(heard.size(), parts.front().iov_len);
  std::copy_n(heard.data(), count, static_cast<std::byte*>(parts.front().iov_base));
  heard = heard.subspan(count);
  return count;
}

size_t KeyExchange::Wire::write(std::span<const iovec> parts) {
  const auto* data = static_cast<const std::byte*>(parts.front().iov_base);
  said.insert(said.end(), data, data + parts.front().iov_len);
  return parts.front().iov_len;
}

Bytes KeyExchange::advance(ByteView heard) {
  wire_.heard = heard;
  if (tls_.open()) secret_ = tls_.exported_secret();
  return std::exchange(wire_.said, {});
}

std::shared_ptr<void> KeyExchanges::add(bool urgent, Task work, Task done) {
  if (!urgent && ordinary_.size() >= most_waiting_) return nullptr;
  const auto job = std::make_shared<Job>(std::move(work), std::move(done));
  (urgent ? urgent_ : ordinary_).push_back({loop_.now(), job});
  start_some();
  return job;
}

Duration KeyExchanges::backlog() const {
  return ordinary_.empty() ? Duration{} : loop_.now() - ordinary_.front().since;
}

void KeyExchanges::start_some() {
  while (under_way_ < kMostUnderWay && !(urgent_.empty() && ordinary_.empty())) {
    std::list<Waiting>& line = urgent_.empty() ? ordinary_ : urgent_;
    const std::shared_ptr<Job> job = line.front().job.lock();
    line.pop_front();
    if (!job) continue;
    const Task done = lifetime_.guard([this, wanted = std::weak_ptr(job)] {
      --under_way_;
      start_some();
      if (const auto job = wanted.lock()) job->done();
    });
    threads_.submit([&loop = loop_, work = std::move(job->work), done] {
      work();
      loop.after({}, done);
    });
    ++under_way_;
  }
}

}  // namespace quorra::inline platform
