#include "estimator/moments/regression.h"

#include <algorithm>
#include <cmath>

#include "estimator/moments/regressor.h"

namespace quorra::estimator {
namespace {

// A term adds nothing if earlier ones leave less than this of its variance. Sums are floats.
constexpr double kLeastPivot = 1e-6;
// Each test below would fail by chance less than once in 10,000 samples, and forgives a further
// share of this much, so that a large study is not warned of what cannot matter.
constexpr double kChanceInOneInput = 28, kChanceInPair = 80, kHarmless = 0.01;

class Matrix {
 public:
  explicit Matrix(size_t size) : size_(size), entries_(size * size) {}
  size_t size() const { return size_; }
  double& operator()(size_t row, size_t column) { return entries_[row * size_ + column]; }
  double operator()(size_t row, size_t column) const { return entries_[row * size_ + column]; }
  const std::vector<double>& entries() const { return entries_; }

 private:
  size_t size_;
  std::vector<double> entries_;
};

struct Scatter {
  std::vector<double> means;
  Matrix covariance;
};

Scatter scatter_of(const TermSums& sums) {
  const size_t terms = sums.terms.size();
  Scatter scatter{sums.terms, Matrix(terms)};
  auto& [means, covariance] = scatter;
  for (size_t a = 0; a < terms; ++a) {
    means[a] /= sums.runs;
    for (size_t b = 0; b <= a; ++b) {
      covariance(a, b) = covariance(b, a) =
          sums.products[a * terms + b] / sums.runs - means[a] * means[b];
    }
  }
  return scatter;
}

// The rows that Gram and Schmidt would give, with zeros for a term that earlier ones explain. It is
// the inverse of Cholesky's factor.
Matrix orthonormal_rows(const Matrix& covariance) {
  const size_t size = covariance.size();
  Matrix rows(size);
  for (size_t next = 0; next < size; ++next) {
    rows(next, next) = 1;
    double left = covariance(next, next);
    for (size_t row = 0; row < next; ++row) {
      double along = 0;
      for (size_t k = 0; k <= row; ++k) along += rows(row, k) * covariance(k, next);
      for (size_t k = 0; k <= row; ++k) rows(next, k) -= along * rows(row, k);
      left -= along * along;
    }
    const double scale = left > kLeastPivot ? 1 / std::sqrt(left) : 0;
    for (size_t k = 0; k <= next; ++k) rows(next, k) *= scale;
  }
  return rows;
}

// a times b's transpose.
Matrix times_transposed(const Matrix& a, const Matrix& b) {
  Matrix product(a.size());
  for (size_t row = 0; row < a.size(); ++row) {
    for (size_t column = 0; column < a.size(); ++column) {
      for (size_t k = 0; k < a.size(); ++k) product(row, column) += a(row, k) * b(column, k);
    }
  }
  return product;
}

Scatter population_of(const TermSums& table) {
  if (table.runs > 0) return scatter_of(table);
  Scatter even{std::vector<double>(kDegree), Matrix(kDegree)};
  for (size_t k = 0; k < kDegree; ++k) even.covariance(k, k) = 1;
  return even;
}

// The sum of the squared correlations between two inputs' terms.
double likeness(const Matrix& covariance, size_t one, size_t other) {
  double sum = 0;
  for (size_t a = one * kDegree; a < (one + 1) * kDegree; ++a) {
    for (size_t b = other * kDegree; b < (other + 1) * kDegree; ++b) {
      const double variances = covariance(a, a) * covariance(b, b);
      if (variances > kLeastPivot) sum += covariance(a, b) * covariance(a, b) / variances;
    }
  }
  return sum;
}

std::vector<double> inverse_of(const Matrix& covariance, double runs) {
  const Matrix rows = orthonormal_rows(covariance);
  Matrix inverse(rows.size());
  for (size_t a = 0; a < rows.size(); ++a) {
    for (size_t b = 0; b < rows.size(); ++b) {
      for (size_t k = 0; k < rows.size(); ++k) inverse(a, b) += rows(k, a) * rows(k, b) / runs;
    }
  }
  return inverse.entries();
}

}  // namespace

std::array<float, kDegree> polynomials_at(Quantile quantile) {
  const double x = (quantile + 0.5) * 0x1p-15 - 1;
  std::array<float, kDegree> values;
  double before = 1, now = x;
  for (size_t degree = 1; degree <= kDegree; ++degree) {
    const auto n = double(degree);
    values[degree - 1] = float(now * std::sqrt(2 * n + 1));
    const double next = ((2 * n + 1) * x * now - n * before) / (n + 1);
    before = now, now = next;
  }
  return values;
}

bool Regression::fits(size_t inputs) const {
  const size_t terms = inputs * kDegree;
  return inverse.empty() || (means.size() == terms && orthonormal.size() == terms * kDegree &&
                             inverse.size() == terms * terms);
}

TermSums::TermSums(size_t inputs)
    : terms(inputs * kDegree), products(terms.size() * terms.size()) {}

void TermSums::add(std::span<const Quantile> quantiles) {
  std::array<double, kMostInputs * kDegree> row{};
  for (size_t i = 0; i < quantiles.size(); ++i) {
    std::ranges::copy(polynomials_at(quantiles[i]), &row[i * kDegree]);
  }
  for (size_t a = 0; a < terms.size(); ++a) {
    terms[a] += row[a];
    for (size_t b = 0; b <= a; ++b) products[a * terms.size() + b] += row[a] * row[b];
  }
  ++runs;
}

Regressor::Regressor(std::span<const std::vector<Quantile>> tables) : counted_(tables.size()) {
  for (const std::vector<Quantile>& table : tables) {
    TermSums& sums = tables_.emplace_back(1);
    for (const Quantile& row : table) sums.add({&row, 1});
  }
}

Regressed Regressor::regress() const {
  const uint32_t runs = counted_.runs;
  const size_t inputs = tables_.size();
  Regressed result{{.runs = runs}};
  if (runs < fewest_runs_for(inputs)) return result;
  const Scatter sample = scatter_of(counted_);
  result.regression.means = sample.means;

  Matrix combined(sample.means.size());
  for (size_t i = 0; i < inputs; ++i) {
    const Scatter population = population_of(tables_[i]);
    const Matrix rows = orthonormal_rows(population.covariance);
    double shift = 0;  // of the sample from the population, squared
    for (size_t a = 0; a < kDegree; ++a) {
      double along = 0;
      for (size_t b = 0; b < kDegree; ++b) {
        result.regression.orthonormal.push_back(rows(a, b));
        combined(i * kDegree + a, i * kDegree + b) = rows(a, b);
        along += rows(a, b) * (sample.means[i * kDegree + b] - population.means[b]);
      }
      shift += along * along;
    }
    if (shift > kChanceInOneInput / runs + kHarmless) result.unfairly_sampled.push_back(i);
  }
  const Matrix covariance =
      times_transposed(times_transposed(combined, sample.covariance), combined);
  result.regression.inverse = inverse_of(covariance, runs);
  for (size_t one = 0; one < inputs; ++one) {
    for (size_t other = one + 1; other < inputs; ++other) {
      if (likeness(covariance, one, other) <= kChanceInPair / runs + kHarmless) continue;
      result.dependent.emplace_back(one, other);
    }
  }
  return result;
}

}  // namespace quorra::estimator
