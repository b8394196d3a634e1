//! Portable kernels: the reference for the other instruction sets.

use super::{
    GROUP_SIZE, InputQuad, KernelTask, Kernels, KeyBlock, LINE_COMPONENT_COUNT, LineDots,
    LineWeights, MatrixBlock,
};
use crate::CodeLine;

#[derive(Clone, Copy)]
pub struct Scalar;

impl Scalar {
    #[inline(never)]
    pub fn run_task<Task: KernelTask>(self, task: Task) -> Task::Output {
        task.run(self)
    }
}

#[inline(always)]
pub fn insert_keys(blocks: &mut [KeyBlock], key_count: usize, new_keys: &[u64]) {
    let keys: &mut [u64] = bytemuck::cast_slice_mut(blocks);
    for (key_count, &key) in (key_count..).zip(new_keys) {
        let index = keys[..key_count].partition_point(|&other| other < key);
        keys.copy_within(index..key_count, index + 1);
        keys[index] = key;
    }
}

impl Kernels for Scalar {
    fn compute_line_dots<'a>(
        self,
        weights: &LineWeights,
        mut get_line: impl FnMut(usize) -> &'a CodeLine,
    ) -> LineDots {
        let mut output = LineDots::default();
        for lane in 0..GROUP_SIZE {
            let line = get_line(lane);
            output.factors[lane] = line.load_factors();
            for (&weight, component) in weights.0.iter().zip(line.load_components()) {
                output.dots[lane] += i32::from(weight) * i32::from(component);
            }
        }
        output
    }

    fn project_line<const N: usize>(
        self,
        blocks: &[MatrixBlock],
        inputs: [&[InputQuad]; N],
        outputs: [&mut [i32; LINE_COMPONENT_COUNT]; N],
    ) {
        for (inputs, outputs) in inputs.into_iter().zip(outputs) {
            let inputs = &inputs[..blocks.len()];
            outputs.fill(0);
            for (block, input) in blocks.iter().zip(inputs) {
                for (output, entries) in outputs.iter_mut().zip(&block.0) {
                    let multiply = |index| i32::from(entries[index]) * i32::from(input[index]);
                    *output = (0..4_usize).map(multiply).fold(*output, i32::wrapping_add);
                }
            }
        }
    }
}
