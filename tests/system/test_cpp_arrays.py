"""Whatever C++ hands to Quorra arrives as it was meant, or does not compile."""

import subprocess

import numpy as np

import quorra
from support.cluster import BUILD, ROOT, MakeCluster
from support.given_values import ONE_RANK

SOLVER = """
#include <array>
#include <quorra/quorra.hpp>
const double state[] = {1, -1, 2, -2, 3, -3, 0, 0};  // a depth and a discharge for each cell
struct Depths {  // like a row of an Eigen matrix
  const double* data() const { return state; }
  size_t size() const { return 3; }
#ifndef BARE
  struct Iterator {
    const double* at;
    const double& operator*() const { return *at; }
    void operator++() { at += 2; }
    bool operator!=(Iterator other) const { return at != other.at; }
  };
  Iterator begin() const { return {state}; }
  Iterator end() const { return {state + 6}; }
#endif
};
struct Block {  // like a part of an Eigen matrix, which has no iterators
  const double* data() const { return state; }
  size_t size() const { return 3; }
  long innerSize() const { return 1; }
  long innerStride() const { return 1; }
  long outerSize() const { return 3; }
  long outerStride() const { return 2; }
};
int main() {
  quorra::Run run({0, 1, 2});
  run.send("depth", 0, Depths());
  run.send("depth", 1, std::vector<double>{1, 2, 3});
  run.send("depth", 2, std::array<float, 3>{{1, 2, 3}});
  run.send("depth", 3, Block());
  run.finish();
}
"""


def test_a_strided_view_is_sent_as_its_elements(make_cluster: MakeCluster) -> None:
    runs = {"count": 1, "command": ["./solver"]}
    cluster = make_cluster({"cells": 3, "steps": 4, "runs": runs, **ONE_RANK})
    (cluster.home / "solver.cpp").write_text(SOLVER)
    build = ["c++", "-std=c++11", "solver.cpp", f"-I{ROOT}/include", "-o", "solver"]
    build += [f"-L{BUILD}/lib", "-lquorra", f"-Wl,-rpath,{BUILD}/lib"]
    subprocess.run(build, cwd=cluster.home, check=True)
    cluster.run()
    np.testing.assert_array_equal(quorra.open(cluster.dir).depth_max, [[1, 2, 3]] * 4)
    assert subprocess.run([*build, "-DBARE"], cwd=cluster.home, capture_output=True).returncode
